"""The example on datatrove's shards and Hugging Face's `datasets`."""

import ast
import os
import re
import subprocess
import sys

from swarmfill.net.authority import throwaway_run
from tests.ports import free_address
from tests.torch.connectors.tools import ROOT, TITAN, needs_titan

STREAM = """
import datasets, swarmfill
from swarmfill.torch.data.loader import Loader
Loader(swarmfill.Sampler(9), datasets.Dataset.from_dict({"a": range(9)}).to_iterable_dataset(), {})
"""


@needs_titan
def test_two_labs_train_on_shards_and_parquet_and_a_stream_is_refused(tmp_path):
    settings = os.environ | {"PYTHONPATH": f"{os.environ.get('PYTHONPATH', '')}:{TITAN}"}
    settings |= {"HF_HUB_OFFLINE": "1", "HF_HOME": str(tmp_path), "OMP_NUM_THREADS": "1"}

    def start(*words):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        return subprocess.Popen([sys.executable, *words], env=settings, **pipes)

    example, folder = ROOT / "examples/corpus_train.py", tmp_path / "corpus"
    stream, preparing = start("-c", STREAM), start(example, "prepare", folder)
    said = preparing.communicate()[0]
    assert not preparing.returncode and len([*folder.glob("code/*.ds")]) > 8, said
    assert re.search(r"ConfigError: .*IterableDataset.*cannot seek", stream.communicate()[0])
    first, keys = free_address(), throwaway_run(tmp_path, ["oslo/a", "lima/b"])
    train = example, "train", "--samples=2000", "--size=2", folder
    workers = (
        start(*train, keys["oslo/a"], first),
        start(*train, keys["lima/b"], "127.0.0.1:0", first),
    )
    try:
        for said in (each.communicate(timeout=280)[0] for each in workers):
            found = re.search(r"after (.*), 0 skipped", said)
            assert found, said
            counts = ast.literal_eval(found[1])
            assert sum(counts.values()) == 2000 and counts["help"] > 0
    finally:
        for each in workers:
            each.kill()
