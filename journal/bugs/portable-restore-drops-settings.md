# A restore into a portable optimizer dropped settings in silence

Subject: Training. Rank 4. Fixed.

**Found by.** An independent reading of the adapter, by a model.

**How it showed.** A run with `amsgrad`, `dampening` or `adjust_lr_fn` went on without it, and the log named only the new class.

**Cause.** Only the settings that the new optimizer has were compared.

**Fix.** Each further one that differs from PyTorch's default is logged, like any changed setting.

**Test.** `tests/torch/state/test_restore.py::test_a_setting_that_the_portable_optimizer_lacks_is_logged`
