from swarmfill.transfer import root_of


def copy(source, target):
    capture = source.capture()
    load = target.load(capture.describe())
    for ours, theirs in zip(load.buffers(), capture.buffers(), strict=True):
        ours[:] = theirs
    load.finish(capture.describe())


def root(tree):
    return root_of(tree.capture())
