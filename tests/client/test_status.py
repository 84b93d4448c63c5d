from rollbook.client.records import Status


def test_a_cluster_with_no_id_yet_is_not_well():
    assert Status(cluster="", epoch=1, timeline=1, control="ok").problems() == ["the ledger is being created"]
