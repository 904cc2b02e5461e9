# Hooks of `save_state` that need a real checkpoint get the joiner refused

Subject: Connectors. Rank 3. Open.

**Found by.** An independent test of the fixes, by a model. 22d16f27 did not have it.

**How it shows.** A hook takes the step from its folder's name, or reads Accelerate's own `model.safetensors`. It raises at a join, and the joiner gets `JoinRefused`. Nothing is lost.

**Cause.** [To share what such hooks keep](checkpoint-hooks-state-is-not-shared.md), they are run on a temporary folder that has a fixed name and only their own files.

**Tried.** Nothing. The folder could be named for the step, and be given the weights that the hooks leave to Accelerate.

**Test.** `tests/known/test_save_state_hooks.py`
