# A loader that tells its collator the epoch passed its trial

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A curriculum of lengths 1 to 4 trained on 4 in its first step and then on 1, in silence.

**Cause.** [The trial's twin](passing-loader-is-refused.md) gets batches that are collated already, and shared the real `collate_fn`.

**Fix.** The twin gets a stand-in for the `collate_fn`, and for the object whose method that is. It gives plain settings, and any other
use is refused, as is a replacement. If the collator is the loader's own method, the `__iter__` may rebind none of the loader's attributes.

**Options that lost.** A deep copy at each step would copy a tokenizer, or the whole model behind a bound method.

**Cost.** An `__iter__` that calls a harmless method of its collator is refused too. [Other ways to it needed another fix](loader-changes-outer-state-unseen.md).

**Test.** `tests/torch/integrations/test_loaders.py::test_a_loader_that_changes_its_collator_is_refused_and_leaves_it_as_it_was`
