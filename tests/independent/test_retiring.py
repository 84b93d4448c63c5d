from tests.independent.__main__ import main


def test_a_load_retires_no_id_before_its_restore(capsys):
    status = main(["--only", "api", "--hosts", "1", "--workers", "1", "--probes", "^retiring: a load"])
    assert status == 0, capsys.readouterr().out


def test_a_task_that_had_yet_to_call_goes_on_in_a_branch(capsys):
    status = main(["--only", "api", "--hosts", "1", "--workers", "1", "--probes", "^retiring: a task"])
    assert status == 0, capsys.readouterr().out
