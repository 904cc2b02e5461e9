"""The sidecar's entry point. It is run as a script, since its start-up is part of every join.

The packages' `__init__` files load the trainer's half of the library, which is a third of the
start-up and which no sidecar uses. So they are registered without being run.
"""

import gc
import importlib.machinery
import importlib.util
import os
import sys


def _register(package: str, parent_folder: str) -> None:
    spec = importlib.machinery.PathFinder.find_spec(package, [parent_folder])
    if spec is None:
        raise ImportError(f"{package} is not in {parent_folder}")
    sys.modules[package] = importlib.util.module_from_spec(spec)


if __name__ == "__main__":
    gc.disable()
    os.nice(10 * ("X_JN" in os.environ and "SAMP_J" in os.environ))
    _library = os.path.dirname(os.path.dirname(os.path.dirname(__file__)))
    _register("swarmfill", os.path.dirname(_library))
    _register("swarmfill.transfer", _library)

    from swarmfill.worker.sidecar.process import main

    gc.freeze()
    gc.enable()
    main()
