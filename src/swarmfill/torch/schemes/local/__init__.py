"""What both kinds of DiLoCo share: the trainer steps alone, and a thread answers the group."""
