"""How each record is proposed and decided, and how a lost majority is recovered."""
