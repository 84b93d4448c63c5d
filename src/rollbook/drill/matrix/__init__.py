"""The fault matrix: each process, disk and control-store fault, at each phase, with each control store."""
