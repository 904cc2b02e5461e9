"""The history: its records, those still kept, and their way to the trainer."""
