"""The parts of the engine, which carries out a life's effects in the trainer's process."""
