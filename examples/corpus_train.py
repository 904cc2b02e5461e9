"""Trains on a mixture of real formats. The worker without neighbors founds the run.

    pip install datasets datatrove
    python examples/corpus_train.py prepare FOLDER
    python examples/corpus_train.py train FOLDER CREDENTIALS LISTEN [NEIGHBOR ...]

"code" is packed shards of tokens, which datatrove writes and reads, on a disk or in a bucket.
"help" is Parquet for Hugging Face's `datasets`, and only the lab `oslo` reads it.
"""

import argparse
import hashlib
import json
import sysconfig
from pathlib import Path
from pydoc_data.topics import topics

import datasets
import tokenizers
import torch
from datatrove.data import Document
from datatrove.pipeline.tokens import DocumentTokenizer
from datatrove.utils.dataset import DatatroveFolderDataset
from torch import nn
from torch_train import CONTEXT, Transformer

import swarmfill
from swarmfill.torch import StreamingDiLoCo

LENGTH, END, SHARD_TOKENS = CONTEXT + 1, "\0", 50_000


def prepare(folder):
    """Writes both sources, and a manifest that every lab gets, with their lengths and hashes."""
    folder.mkdir(parents=True)
    characters = tokenizers.models.BPE({chr(n): n for n in range(128)}, [], unk_token="?")
    (tokenizer := tokenizers.Tokenizer(characters)).save(path := str(folder / "tokenizer.json"))
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("[a-c]*.py"))
    terms = {"eos_token": END, "max_tokens_per_file": SHARD_TOKENS, "seed": 0}
    writer = DocumentTokenizer(str(folder / "code"), path, **terms)
    writer.run(Document(each.read_text("utf-8"), each.name) for each in files)

    def packed(rows):
        tokens = tokenizer.encode(END.join(rows["text"])).ids
        starts = range(0, len(tokens) - LENGTH + 1, LENGTH)
        return {"input_ids": [tokens[at : at + LENGTH] for at in starts]}

    texts = datasets.Dataset.from_dict({"text": [*topics.values()]})
    texts.map(packed, batched=True, remove_columns="text").to_parquet(folder / "help" / "0.parquet")
    manifest = {
        name: {"length": len(dataset), "fingerprint": fingerprint(folder / name)}
        for name, dataset in opened(folder, "oslo").items()
    }
    (folder / "manifest.json").write_text(json.dumps(manifest))


def fingerprint(folder):
    contents = (path.read_bytes() for path in sorted(folder.iterdir()))
    return hashlib.sha256(b"".join(contents)).hexdigest()


def opened(folder, lab):
    """Each gives a sample as a dict with its `input_ids`, so one batch can hold both."""
    found = {"code": DatatroveFolderDataset(str(folder / "code"), CONTEXT, "*.ds")}
    if lab == "oslo":
        table = datasets.Dataset.from_parquet(str(folder / "help" / "*.parquet"))
        found["help"] = table.with_format("torch")
    return found


def train(folder, config, samples, size=1):
    """The last fifth of the run anneals on the help text."""
    manifest, late = json.loads((folder / "manifest.json").read_text()), samples * 4 // 5
    sources = {
        "code": swarmfill.Source(
            **manifest["code"], weight={0: 0.9, late: 0.6}, block=SHARD_TOKENS // LENGTH
        ),
        "help": swarmfill.Source(**manifest["help"], weight={0: 0.1, late: 0.4}, labs=["oslo"]),
    }
    sampler = swarmfill.Sampler(sources, {0: 8, samples // 10: 16}, epochs=None, samples=samples)
    model = Transformer()
    optimizer = torch.optim.AdamW(model.parameters(), lr=5e-3)
    replica = StreamingDiLoCo(model, optimizer, inner_steps=10, clip_norm=1.0, sampler=sampler)
    with replica.join(config) if config.neighbors else replica.found(config, size=size) as worker:
        for batch in worker.batches(opened(folder, lab=worker.name.rpartition("/")[0])):
            tokens = batch["input_ids"]
            logits = model(tokens[:, :-1])
            loss = nn.functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten())
            loss.backward()
            worker.commit(loss, weight=tokens[:, 1:].numel())
        counts = {name: each.samples for name, each in sampler.progress().items()}
        print(f"{worker.name}: loss {worker.loss:.3f} after {counts}, {sampler.skipped} skipped")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("prepare").add_argument("folder", type=Path)
    trains = commands.add_parser("train")
    trains.add_argument("folder", type=Path)
    trains.add_argument("credentials")
    trains.add_argument("listen")
    trains.add_argument("neighbors", nargs="*")
    trains.add_argument("--samples", type=int, default=20_000)
    trains.add_argument("--size", type=int, default=1, help="how many workers the founder awaits")
    options = parser.parse_args()
    if options.command == "prepare":
        prepare(options.folder)
    else:
        places = {"listen": options.listen, "neighbors": options.neighbors}
        config = swarmfill.Config(credentials=options.credentials, **places)
        train(options.folder, config, options.samples, options.size)
