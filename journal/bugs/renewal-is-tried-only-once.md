# A renewal whose key came a second later was never taken up

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of certificates and networks, by a model.

**How it showed.** The worker warned once, and kept its old certificate until that ended.

**Cause.** The new bytes were noted as installed before they had loaded.

**Fix.** They are noted once they have, and tried at each look until then, with one warning.

**Cost.** None.

**Test.**
`tests/ops/test_trust.py::test_a_renewal_whose_key_comes_later_is_taken_up`
