"""How a worker keeps its own copy of the state: backups, checkpoints and rescue files."""
