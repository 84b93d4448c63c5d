import os

import pytest


def missing(reason):
    """For a test whose tool this machine lacks. CI installs them all, so there it must not pass unseen."""
    (pytest.fail if os.environ.get("CI") else pytest.skip)(reason)
