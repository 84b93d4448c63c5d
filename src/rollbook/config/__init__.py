"""The cluster's one configuration file, which is the same on every host."""

from rollbook.config.cluster import (
    HOST_NAME,
    HOST_NAME_RULE,
    RACK_NAME_RULE,
    Config,
    ConfigError,
    Disk,
    Host,
    Port,
    Retention,
    Site,
)
from rollbook.config.loading import in_words, load, load_models
from rollbook.config.models import ANY_NAME, Engine, Model, Sampling
from rollbook.config.urls import (
    S3_URL,
    archive_location,
    http_url,
    is_http,
    is_loopback,
    model_servers,
    public_url,
)

__all__ = [
    "ANY_NAME",
    "HOST_NAME",
    "HOST_NAME_RULE",
    "RACK_NAME_RULE",
    "S3_URL",
    "Config",
    "ConfigError",
    "Disk",
    "Engine",
    "Host",
    "Model",
    "Port",
    "Retention",
    "Sampling",
    "Site",
    "archive_location",
    "http_url",
    "in_words",
    "is_http",
    "is_loopback",
    "load",
    "load_models",
    "model_servers",
    "public_url",
]
