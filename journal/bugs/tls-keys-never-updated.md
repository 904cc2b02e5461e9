# No TLS key was ever updated

Subject: Operators. Rank 2. Fixed.

**Found by.** An earlier independent test, by a model.

**How it showed.** By reading: a lasting stream passes AES-GCM's limit of 389 GB (RFC 8446, 5.5) in hours or days.

**Cause.** OpenSSL does not update keys by itself.

**Fix.** Native streams send a key update every 64 MiB, so that tests reach it. Python's `ssl` has no such call, so its
links are closed in good order after 256 GiB and dialled again.

**Cost.** One reconnection for every 256 GiB that a link sends.

**Test.**
`tests/transfer/test_key_updates.py::test_a_long_stream_updates_its_key_and_delivers_every_byte`,
`tests/net/test_link.py::test_a_link_ends_in_good_order_before_its_key_is_worn_out`
