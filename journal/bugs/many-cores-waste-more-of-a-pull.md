# A joiner with many cores pulls more bytes twice

Subject: Views. Rank 4. Open.

**How it shows.** The planner's modelled links were played with the streams of a larger host. With 16 cores, a joiner beside two near and five far donors wastes 12% of the state, where the limit is 4%. With 8 cores, a crowd on slow links misses its limits too. It costs only time and traffic.

**Cause.** A larger host opens more streams. Why that wastes more has not been traced.

**Test.** `tests/transfer/test_planner_crowds.py::test_those_limits_hold_on_a_host_of_many_cores` is expected to fail.
