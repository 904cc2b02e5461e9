"""Damage to decoded messages, for fuzzing."""

ODDITIES = {
    bool: (True, False),
    int: (0, 1, -1, 2, 7, 1 << 40, 1 << 62, -(1 << 62)),
    float: (0.0, -1.0, 1e11, 1e308, float("inf"), float("nan")),
    str: ("", "w0", "w1", "w4", "w11", "w12", "nobody"),
    bytes: (b"", b"\x00", b"\x01", b"\xff", b"\xff" * 40),
}


def damaged(value, chance):
    """Changes one thing in a decoded message, and mostly keeps its type."""
    if isinstance(value, list | dict) and value:
        key = chance.choice(list(value) if isinstance(value, dict) else range(len(value)))
        draw = chance.random()
        if draw < 0.08:
            del value[key]
        elif draw < 0.16 and isinstance(value, list):
            value.append(value[key])
        else:
            value[key] = damaged(value[key], chance)
        return value
    if isinstance(value, list):
        return [chance.choice(ODDITIES[str])]
    if type(value) is int and chance.random() < 0.5:
        return value + chance.choice((-1, 1))
    return chance.choice(ODDITIES.get(type(value), (None, 0)))
