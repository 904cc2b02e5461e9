"""How a machine gets into a run: whether it joins, founds or waits."""
