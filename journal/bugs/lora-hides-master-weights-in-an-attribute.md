# Under LoRA, master weights in an attribute were accepted, and undid every sync

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the latest fixes, by a model. 028297a had it too.

**How it showed.** An optimizer kept float32 masters in a list of its own, for a Llama with LoRA on all linear layers. Under both DiLoCos a joiner's first steps put its adapters back to 0, and nothing was logged.

**Cause.** Attributes were compared with the largest parameter alone, and with none if that was all 0, as `lora_B` is at first.

**Fix.** The largest that is not all 0 is compared, so the optimizer is refused by name, as it is without LoRA.

**Cost.** A harmless copy in an attribute now gets its trial under LoRA too, which takes seconds and [can refuse it](average-that-reads-the-models-settings-is-refused.md).

**Test.** `tests/torch/schemes/test_inner.py::test_masters_in_an_attribute_are_refused_although_the_largest_parameter_is_zero`
