# Holding a tensor's memory

Freezes, audits and loads read and write tensors through raw addresses, on threads that run beside the
training loop. The first version kept each tensor's storage alive, on the belief that a storage owns its
memory for life. It does not: `share_memory_` and every `resize_` put new memory into the same storage and
free the old. `model.share_memory()` during an audit was a segfault, and a load went on filling memory
that the model no longer used.

| option | verdict |
| --- | --- |
| Copy each tensor first | A second copy of the state, and the copy races with the move in the same way. |
| Mark storages as not resizable, as `.numpy()` does | It is for good, so it breaks a `resize_` in an optimizer's step. `share_memory_` ignores it. |
| `torch._lazy_clone` | It counts owners, but the next writable access copies the tensor, so the user's own addresses move. |
| Lend the tensor a borrowed storage with `_swap_data_ptr_` | A `resize_` would raise whenever a read happened to be under way. It is also a recent addition to PyTorch. |
| Wrap `share_memory_` and its kin, and make them wait | Patches PyTorch, and misses what is called from C++. |
| Read with `process_vm_readv`, and check the addresses afterwards | Adds a copy to every hash, and cannot make a write safe. |
| A second owner, from `c10::newStorageImplFromRefcountedDataPtr` | Chosen. Every move works as before, and the old memory lasts until the reader lets go. |

Only the last was built; the others fell on reading PyTorch's source and headers. The function is exported
from C++ and has no Python binding, so it and `THPStorage_Wrap` are called through ctypes. That depends on
two symbols and on no structure's layout. It was checked on PyTorch 2.6 and 2.13, on x86-64, and a PyTorch
without the symbols fails on import.

`buffers()` for 200,000 tensors took 275 to 302 ms before, and takes 377 to 585 (a busy machine). Owners
are not remembered between reads, since they would keep freed memory alive.

What remains:

- Shared memory gets no second owner, because PyTorch recognizes it by its deleter and would share it
  anew, away from the other processes. It is marked as not resizable; growing it crashes PyTorch 2.13 in
  any case. Each read [maps it a second time](bugs/sharing-again-crashes-a-read.md).
- Device memory gets none either, because `record_stream` skips a foreign deleter. It is read through
  PyTorch's own copies, and recorded on the side stream.
- A storage that is empty when a read begins is an error that says so.
