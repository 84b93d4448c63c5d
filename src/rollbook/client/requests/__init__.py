"""The methods of `AsyncRollbook`, with one file for each job."""
