"""Streaming DiLoCo: the parts of a model sync in turn, quantized, while the training goes on."""
