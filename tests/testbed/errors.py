"""The errors that the command line reports without a traceback."""


class ScenarioError(Exception):
    """The scenario or the arguments describe a run that cannot be planned."""


class RunError(Exception):
    """The test bed could not carry out the plan, so the run proves nothing about the product."""
