# An exported LoRA model loaded as random weights

Subject: Connectors. Rank 1. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** `export` exited 0, and `from_pretrained` found none of the names.

**Cause.** A PEFT model passes on its base's `config`, which was written beside PEFT's names.

**Fix.** The founder asks PEFT which tensors make up the adapter, and `export` writes the adapter's two files and no
`config.json`. It asks with stand-ins, since real shards would need a collective on one rank. The embeddings are always
taken, since PEFT's own test for them dials the hub. Merging into the base lost: each method has its own arithmetic. A
checkpoint of 028297a lacks the adapter's settings, so it gives only the whole state dict, and says so.

**Cost.** The names are a note in the state. The adapter's file is larger by the embeddings.

**Test.** `tests/torch/test_export.py::test_an_adapter_loads_as_the_trained_model`
