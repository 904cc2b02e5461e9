"""A component whose attributes are its state."""

import dataclasses


@dataclasses.dataclass
class Box:
    decay: float = 0.5

    def state_dict(self):
        return dataclasses.asdict(self)

    def load_state_dict(self, state):
        vars(self).update(state)
