from tests.independent.__main__ import main


def test_a_bare_repeat_of_a_commit_that_was_not_waited_for_keeps_its_metadata(capsys):
    status = main(["--only", "api", "--workers", "1", "--probes", "^going on: a repeat"])
    assert status == 0, capsys.readouterr().out
