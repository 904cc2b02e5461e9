"""How a worker hashes its own state, and compares it with the group's."""
