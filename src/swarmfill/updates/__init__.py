"""What a program gives to a step, and the update and reports that it gets back."""
