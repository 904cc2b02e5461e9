# One pull straight to a volume made the timer replace its link

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of the fix for links, by a model.

**How it showed.** The link led to a file of another name. After one direct pull, the timer saved to the local disk,
with status 0, and the volume went stale.

**Cause.** That fix caused it. A direct write cleared the mark that the file was saved through a link, and files of
earlier releases never had one.

**Fix.** The mark is carried on, and earlier files beside the target count as one. A link to another file system is
never replaced.

**Cost.** A link to a lone file of another name on another file system makes each pull save beside the link and exit 1,
until the names agree. Those files are not thinned meanwhile.

**Test.**
`tests/checkpoint/test_writers.py::test_a_link_outlasts_saves_straight_to_its_volume`,
`tests/checkpoint/test_writers.py::test_a_link_to_a_kept_file_on_another_disk_is_neither_followed_nor_replaced`
