"""The history: its records, and those that are still kept."""
