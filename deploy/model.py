"""A small language model over bytes, and its data. Put your own in their place."""

from pathlib import Path

import torch
from torch import nn

import swarmfill

CONTEXT = 64


class Text(torch.utils.data.Dataset):
    """Every worker needs the same file."""

    def __init__(self, path: Path) -> None:
        if not path.is_file() or (size := path.stat().st_size) <= CONTEXT:
            raise swarmfill.ConfigError(f"{path} must be a file of over {CONTEXT} bytes.")
        self._bytes = torch.from_file(str(path), shared=False, size=size, dtype=torch.uint8)

    def __len__(self) -> int:
        return (len(self._bytes) - 1) // CONTEXT

    def __getitem__(self, index: int) -> torch.Tensor:
        return self._bytes[index * CONTEXT :][: CONTEXT + 1].long()


class Model(nn.Module):
    def __init__(self, width: int, layers: int) -> None:
        super().__init__()
        self.bytes, self.places = nn.Embedding(256, width), nn.Embedding(CONTEXT, width)
        self.blocks = nn.ModuleList(
            nn.TransformerEncoderLayer(width, 4, 4 * width, 0.0, batch_first=True, norm_first=True)
            for _ in range(layers)
        )
        self.head = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 256))

    def forward(self, text: torch.Tensor) -> torch.Tensor:
        """The loss of predicting each next byte."""
        mask = nn.Transformer.generate_square_subsequent_mask(CONTEXT, text.device)
        hidden = self.bytes(text[:, :-1]) + self.places.weight
        for block in self.blocks:
            hidden = block(hidden, mask, is_causal=True)
        return nn.functional.cross_entropy(self.head(hidden).flatten(0, 1), text[:, 1:].flatten())
