# A notice goes unheard while `batches` waits for the data's storage

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test under load, by a model, 3 times of 3.

**How it showed.** The data set failed at every read, and SIGTERM came. `batches` went on trying for up to 300 s, so that worker saved nothing
unless the storage was back in time.

**Cause.** The program saves only once `batches` gives it control, and the loader's wait knew nothing of the notice.

**Tried, and undone.** a9585ae ended the wait, and `batches` with it, once the notice was overdue. An independent test of that change, by a model, found three new bugs:

| when | what happened |
| --- | --- |
| The program had saved on a notice and trained on, and the storage was later away for 9 s. | The loop ended with no error after 600 of 1200 samples. |
| A fresh notice came during an outage, in a connector. | It passed for the epoch's end. Lightning wrote an end-of-epoch checkpoint, and the resumed run trained 120 of 150 batches. Accelerate raised, and saved nothing. |
| Only rank 1 had the notice. | A sound batch was marked as faulty twice. |

**Fix.** The wait goes on, and the worker writes a [rescue file](../rescue-file.md) once the notice is overdue.

**Tests.** `tests/torch/test_notice.py::test_a_notice_during_the_wait_for_the_storage_leaves_a_rescue_file`, and
`test_an_outage_after_a_notice_does_not_pass_for_the_end_of_the_data` beside it.
