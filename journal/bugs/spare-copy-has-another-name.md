# Loading code that read its folder's name could not resume from a spare copy

Subject: Connectors. Rank 3. Fixed.

**Found by.** A model that looked for [the same mistake](joiners-hook-reads-an-old-step.md) elsewhere.

**How it showed.** After a kill in a save to `step_7`, a loading hook was given `.swarmfill-step_7@spare-1-7414d6d3`. So was a subclass of `Trainer`.

**Cause.** The tool was given the spare copy's own path.

**Fix.** It is given a link with the checkpoint's name, in a temporary folder that also has links to the checkpoint's neighbors.

**Cost.** A later kill leaves that folder of links behind.

**Test.** The last two in `tests/torch/integrations/test_folder_names.py`.
