"""torchtitan's own trainer, on a small mixture of experts, as one worker of a streaming run.

Give each worker its settings in the environment, and start it with torchrun. Write `new` into the
file `found` in the first one's working directory. See docs/trainers.md.
"""

import argparse
import logging

import torch
from titan_job import SAMPLES, small_moe

from swarmfill.torch.connectors import Swarm
from swarmfill.torch.connectors.titan import Trainer


def trainer_of(options):
    swarm = Swarm(options.workers, options.checkpoint, inner_steps=10, parts=5, outer_momentum=0.5)
    config = small_moe(options.steps, options.tensor, options.expert)
    return Trainer(config, SAMPLES, swarm)


def add_options(parser):
    parser.add_argument("--workers", type=int, default=2, help="as planned")
    parser.add_argument("--steps", type=int, default=80)
    parser.add_argument("--tensor", type=int, default=1, help="the degree of tensor parallelism")
    parser.add_argument("--expert", type=int, default=1, help="the degree of expert parallelism")
    parser.add_argument("--checkpoint", default="checkpoint.safetensors")


if __name__ == "__main__":
    add_options(parser := argparse.ArgumentParser(description=__doc__))
    logging.basicConfig(level=logging.INFO)
    trainer = trainer_of(parser.parse_args())
    trainer.train()
    trainer.close()
    torch.distributed.destroy_process_group()
