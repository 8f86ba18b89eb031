"""The modules that the extension calls. It imports each when it first needs it."""

from .._native import register_hooks

register_hooks(
    {
        "classes": "moorings._core._classes",  # Which instances a message holds without pickle.
        "elements": "moorings._core._elements",  # `==`, `bool` and the like of a handle.
        "fused": "moorings._fused",  # The future of a put, in a message.
        "global_array": "moorings._global_array",  # One array made of many values.
        "likeness": "moorings._core._likeness",  # Whether two pickles mean the same.
        "pickling": "moorings._pickling",  # Bodies and values that need pickle.
        "queues": "moorings._pools._queues",  # What a queue has yet to pickle.
        "signals": "moorings._core._signals",  # Whether a signal's handler raised an error.
        "steps": "moorings._collectives._steps",  # The body of a team's step.
        "unloaded": "moorings._pools._unloaded",  # A handle whose plain pickle failed.
        "values": "moorings._core._values",  # How objects are laid out as values.
        "worker": "moorings._worker",  # Loading the plain pickle of a handle.
    }
)
