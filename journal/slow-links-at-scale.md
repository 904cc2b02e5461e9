# Many slow links among many members

## The questions

They were written before any machine was borrowed. [The bug's entry](bugs/unequal-links-collapse-at-scale.md) has the collapse.

- Why does a member fall silent once its downlink is full, and what fills that link? The simulator has no queue that drops, and one machine holds too few such workers.
- Why is a step planned again? The old logs do not say.
- Do the changes mend it? Old and new take turns on the same 64 machines, and then on 160, where the collapse was seen.
- Should links that keep pace rest while the group is behind? That is timed among the 160.
