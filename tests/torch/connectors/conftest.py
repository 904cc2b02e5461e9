import pytest


@pytest.fixture(scope="session")
def parent_of_ranks():
    """The tools take seconds to import, and torchtitan must stay out of the other tests."""
    from tests.torch.connectors.tools import import_tools
    from tests.torch.nodes import parent_process

    with parent_process() as parent:
        parent.submit(import_tools).result()
        yield parent
