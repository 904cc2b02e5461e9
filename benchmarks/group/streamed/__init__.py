"""A streaming run in the simulator, for `fault_table.py`."""
