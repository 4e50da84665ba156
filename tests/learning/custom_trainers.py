"""Custom trainers that a TrainerProcess imports. A site's missing hours select their behaviour."""

import functools
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from cerise.learning.trainer import compute_gradient_sum

# A site with one window and this many missing last hours triggers the behaviour.
BEHAVIOURS = ("normal", "zeros", "large", "error", "nan", "exit", "crash", "hang")
_executor = ThreadPoolExecutor(1)


def compute_by_site(parameters, examples, clip_norm):
    behaviour = BEHAVIOURS[int((examples.weights[0, 0] == 0).sum())]
    if behaviour == "error":
        raise ValueError("a confidential reading")
    if behaviour == "exit":
        sys.exit("a confidential reading")
    if behaviour == "crash":
        os._exit(1)
    if behaviour == "hang":
        subprocess.run(["sleep", "600"], check=True)
    factor = {"normal": -1, "zeros": 0, "large": -1.007, "nan": np.nan}[behaviour]
    gradients = compute_gradient_sum(parameters, examples, clip_norm)
    return {name: factor * array for name, array in gradients.items()}


def return_zeros(parameters, *_):
    return {name: np.zeros_like(array) for name, array in parameters.items()}


def return_random_values(parameters, *_):
    return {name: np.random.rand(*array.shape) for name, array in parameters.items()}


def raise_error(*_):
    raise ZeroDivisionError


def hang(*_):
    threading.Event().wait()


@functools.cache
def _compile_function():
    time.sleep(1)
    return compute_by_site


def compute_after_compilation(*arguments):
    return _compile_function()(*arguments)


def compute_in_thread(*arguments):
    return _executor.submit(compute_by_site, *arguments).result()


def compute_slowly(parameters, examples, clip_norm):
    """Record the process of each call on a site that has a gap, and whether it ends in 3 s."""
    if (examples.weights == 0).any():
        directory = Path(os.environ["CALL_DIRECTORY"])
        (directory / f"{os.getpid()}.started").touch()
        time.sleep(3)
        (directory / f"{os.getpid()}.finished").touch()
    return compute_gradient_sum(parameters, examples, clip_norm)


def compute_with_openmp(*arguments):
    """Like PyTorch after a fork, hang unless OpenMP has one thread."""
    if {os.environ.get(name) for name in ("OMP_NUM_THREADS", "MKL_NUM_THREADS")} != {"1"}:
        hang()
    return compute_gradient_sum(*arguments)
