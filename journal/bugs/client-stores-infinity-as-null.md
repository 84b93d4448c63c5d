# The client stores an infinity or a NaN as null, and rejects NumPy's numbers

**Found by** models testing the Python clients and bad input from outside.

**How it showed.** A reward or a best loss of `-inf` was accepted and read back as None. A reward from `np.mean` raised a bare `TypeError`.

**Cause.** Requests were written by msgspec's encoder, which does both.

**Fix.** One encoder for all requests raises `ValueError` for a number that JSON lacks, and takes any value that has `tolist`.

**Cost.** A program that stored such numbers now gets an error. Requests are encoded by the standard library, which is slower.

**Test.** `tests/client/test_client.py`, `test_a_number_that_json_lacks_is_refused_and_not_stored_as_null` and
`test_numpy_values_are_sent_as_numbers`.
