# A model with a TorchScript module ended in a bare `TypeError`

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of the clients, by a model. 028297a does the same.

**How it showed.** Every scheme's constructor raised for a model with a scripted or traced module.

**Cause.** Such a module's tables of parameters, buffers and modules are not dicts, and have little but `keys` and `items`.

**Fix.** Those tables are read through these two.

**Cost.** None.

**Test.** `tests/torch/test_scripted.py`
