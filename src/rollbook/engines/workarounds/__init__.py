"""Each module makes up for one shortcoming of an engine or a template."""
