"""What an operator does to a run."""

from click.testing import CliRunner

from swarmfill.cli import main


def hand_over(config, address, *options):
    words = ["handover", address, f"--credentials={config.credentials}", "--yes", "--wait=600"]
    result = CliRunner().invoke(main, [*words, *options])
    assert result.exit_code == 0, result.output
