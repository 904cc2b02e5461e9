"""The joiner of a pull at one step, and the links that a rolling pull shares with it."""
