# DTensors on a slice of a mesh could not heal

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** `load_state_dict` raised, for inputs with different meshes.

**Cause.** The mesh was rebuilt from its own ranks, and a slice keeps its root's ranks and a strided layout.

**Fix.** Both are sent. Taking the healer's own mesh lost, since the transport has its state only with `serve`.

**Cost.** It uses two more private names of PyTorch 2.13. A release without them is treated as before.

**Test.** `tests/torch/test_torchft_sharded.py::test_a_shard_on_a_slice_of_a_mesh_loads_into_the_healers_own`
