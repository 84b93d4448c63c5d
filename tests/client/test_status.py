from rollbook.client.records import Status


def test_a_cluster_with_no_id_yet_is_not_well():
    assert Status(cluster="", epoch=1, timeline=1, control="ok").problems() == ["the ledger is being created"]


def test_one_full_disk_is_not_said_to_refuse_calls_for_certain():
    status = Status(cluster="c", epoch=1, timeline=1, control="ok", crowded={"h1": "full"})
    [problem] = status.problems()
    assert "h1 is full, so its copies stand aside or new calls are refused" in problem
