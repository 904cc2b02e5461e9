"""The global random generators, whose state would otherwise depend on which tests ran before."""

import os
import random
import sys

import numpy as np

SEED = int(os.environ.get("TEST_SEED", "0"))


def seed_everything():
    random.seed(SEED)
    np.random.seed(SEED)
    if torch := sys.modules.get("torch"):
        torch.default_generator.manual_seed(SEED)
