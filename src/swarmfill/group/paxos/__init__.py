"""How the voters decide each record, and how a lost majority is recovered."""
