"""Random tilings and indices, for the tests of arrays that span hosts."""

import numpy as np


def random_boxes(rng, shape, count):
    """At most so many tuples of slices, which cover the shape and seldom form a grid."""
    boxes = [tuple(slice(0, length) for length in shape)]
    for _ in range(count - 1 if shape else 0):
        box, axis = boxes[(chosen := rng.randrange(len(boxes)))], rng.randrange(len(shape))
        start, stop = box[axis].start, box[axis].stop
        if stop - start > 1:
            cut = rng.randrange(start + 1, stop)
            halves = slice(start, cut), slice(cut, stop)
            boxes[chosen : chosen + 1] = [(*box[:axis], it, *box[axis + 1 :]) for it in halves]
    rng.shuffle(boxes)
    return boxes


def offset_of(box):
    return tuple(part.start for part in box)


def random_slice(rng, length):
    def bound():
        return rng.choice([None, rng.randint(-length - 2, length + 2)])

    return slice(bound(), bound(), rng.choice([None, None, 1, 2, 3, -1, -2, 10**30]))


def random_index(rng, shape):
    parts = [
        rng.randrange(-length, length)
        if length and rng.random() < 0.25
        else random_slice(rng, length)
        for length in shape
    ]
    start = rng.randint(0, len(parts))
    if rng.random() < 0.3:
        parts[start : rng.randint(start, len(parts))] = [...]
    elif rng.random() < 0.2:
        del parts[start:]
    while rng.random() < 0.2:
        parts.insert(rng.randint(0, len(parts)), None)
    return parts[0] if len(parts) == 1 else tuple(parts)


def random_field(rng, shape, dtype):
    numbers = np.random.default_rng(rng.getrandbits(32)).integers(1, 2**15, shape)
    return np.asarray(numbers).astype(dtype)


def random_view(rng, shape, dtype):
    """Zeros with any order of axes, and with gaps or reversals, and the array that they lie in."""
    order = rng.sample(range(len(shape)), len(shape))
    steps = [rng.choice([1, 1, 2, -1]) for _ in shape]
    base = np.zeros([shape[axis] * abs(steps[axis]) for axis in order], dtype)
    view = base.transpose(np.argsort(order).astype(int))
    return view[(*(slice(None, None, step) for step in steps), ...)], base
