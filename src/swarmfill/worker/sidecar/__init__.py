"""The process that owns a worker's sockets, and the trainer's handle on it."""
