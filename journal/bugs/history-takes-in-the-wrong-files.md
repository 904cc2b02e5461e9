# A doubted save became an earlier checkpoint, and one failed read took a sound one out of them

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** By reading. A save that its writer had doubted later ended in `-earlier`, from where a person goes back. A passing error while the replaced file was read renamed it to `unknown-*` for good. A manifest that came back without its data took a whole one's place among the earlier ones.

**Cause.** The history's mark ignored the doubt, any error counted as damage, and a bucket's history did not look for the data.

**Fix.** A doubted save ends in `-suspect`. A file is read a second time after an error. Manifests without their data are thinned out apart.

**Test.** `tests/checkpoint/test_late_saves.py::test_a_doubted_save_never_passes_for_an_earlier_checkpoint`, `test_one_failed_read_does_not_take_a_file_out_of_the_history` and `test_a_manifest_without_its_data_takes_no_whole_ones_place`
