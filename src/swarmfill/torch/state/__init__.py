"""A model and the objects that train it, as a state that can be pulled and restored."""
