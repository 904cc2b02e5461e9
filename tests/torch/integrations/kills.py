"""Writers of a checkpoint folder that are killed."""

from swarmfill.torch.integrations import spares


class Killed(BaseException):
    pass


def kill():
    raise Killed


def dead_writer_of(target):
    """Leaves the mark of a former run's writer, which was killed before its first write."""
    (own := spares.path_for(target, target.parent, f"{spares.WRITER}1-a")).mkdir(parents=True)
    (own / spares.MARK).touch()
