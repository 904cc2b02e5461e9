# A redial hid a certificate of another run

Subject: Operators. Rank 3. Fixed.

**How it showed.** `test_another_runs_credentials_are_named_though_one_address_is_dead` failed once on a busy machine.
`checkpoint.pull` raised `NoRunFound` in place of `CredentialsError`, though the message still named the certificate.

**Cause.** The roster chose the error from each address's current connection. If the pull gave up while it was dialling
an address again, that connection had no error yet.

**Fix.** Each address keeps its last finished dial's `CredentialsError` until another dial ends.

Test: `test_a_certificate_of_another_run_is_named_even_while_its_address_is_dialled_again` in `tests/transfer/test_roster.py`.
