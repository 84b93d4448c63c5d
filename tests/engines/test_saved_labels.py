from rollbook.core.weights import Opening
from rollbook.engines.resume import chunks
from rollbook.wire.engine_answer import Generation
from rollbook.wire.engine_extras import Span


def test_a_reply_that_is_restored_from_two_rolls_keeps_a_bound_on_its_weights():
    def piece(version):
        return chunks.Piece(Generation({}, b"1,", [2], [-1.0], (Span(version, 0, 1),)))

    first = Opening("a", "5", ()).label([("6", 0, 1, None)], earlier=False, first_set="6")
    saved = [chunks.pack([piece("6")], first, (b"{}", chunks.Start("a", "6")))]
    start, _ = chunks.unpack(saved, b"{}", ["a"])
    ranges = [(None, 0, 1, "5"), ("5", 1, 2, None)]
    second = Opening("b", "7", ()).label(ranges, earlier=True, first_set=start.weight_version)
    _, pieces = chunks.unpack([*saved, chunks.pack([piece("5")], second, None)], b"{}", ["a", "b"])
    assert [each.made.spans for each in pieces] == [(Span(None, 0, 1, "5"),), (Span("5", 0, 1),)]
