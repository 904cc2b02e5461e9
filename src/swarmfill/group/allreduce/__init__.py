"""How contributions become one update, and how it reaches everyone."""
