# Two socket options did harm on older kernels

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. No older kernel was at hand for the fix, so both were
checked by imitating one.

**The window.** Such a kernel takes `SO_RCVLOWAT` for the largest window too. `TCP_WINDOW_CLAMP` is
now reset before the dial.

**The least timeout.** At 40 ms it raced with an older peer's delayed acknowledgement. On loopback 4
of 12 short runs sent a segment twice, and none of 12 at 60 ms, which it now is.

**Cost.** A timeout takes 20 ms longer.

**Test.**
`tests/net/test_tcp.py::test_a_wide_first_window_is_no_cap_on_a_kernel_that_clamps_to_the_low_water_mark`
and `::test_the_least_timeout_outlasts_an_older_peers_delayed_acknowledgement`
