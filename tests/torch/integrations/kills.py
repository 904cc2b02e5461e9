"""Writers of a checkpoint folder that are killed."""

import contextlib

from swarmfill.torch.integrations import folders, in_place, spares


class Killed(BaseException):
    pass


def kill():
    raise Killed


def save(target, step, between=lambda: None):
    def files():
        (target / "x").write_text(str(step))
        between()
        (target / "y").write_text(str(step))

    target.mkdir(exist_ok=True)
    claiming = folders.claim(spares.home_of(target), folders.Stamp(2, step, "b"), lambda: False)
    with contextlib.suppress(Killed), claiming as claim:
        in_place.write(target, claim, files, in_place.Layout("y"))


def dead_writer_of(target):
    """Leaves the mark of a former run's writer, which was killed before its first write."""
    (own := spares.path_for(target, target.parent, f"{spares.WRITER}1-a")).mkdir(parents=True)
    (own / spares.MARK).touch()
