"""The drill: plays agents and trainer against a real cluster, and judges it by what they saw.

`traffic` makes the calls, `trainer` and `scenarios` direct a run, `record` is what a run leaves on disk, and
`checks` and `figures` read nothing but that record.
"""
