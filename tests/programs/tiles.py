"""Rank 0 of a job whose other ranks are tiles.f90. The arguments are the nodes' sockets."""

import random
import sys
from pathlib import Path

import numpy as np

import moorings.mpi

sys.path.append(str(Path(__file__).parents[1]))
from support.tilings import offset_of, random_boxes


def bounds(box):
    return [part.start + 1 for part in box], [part.stop for part in box]


def play(team, rng, order):
    shape = rng.choice([(5, 4, 3), (40, 50, 30), (12, 90, 64)])
    field = np.arange(1.0, np.prod(shape) + 1).reshape(shape, order=order)
    while len(boxes := random_boxes(rng, shape, team.size)) < team.size:
        pass
    wanted = [random_boxes(rng, shape, 3)[0] for _ in boxes]
    for rank in range(1, team.size):
        read = *bounds(random_boxes(rng, shape, 4)[0]), [rng.randint(1, 3) for _ in shape]
        deal = [[order == "C"] * 3, shape, *bounds(boxes[rank]), *bounds(wanted[rank]), *read]
        team.comm.Send(np.array(deal, "i")[:, :: -1 if order == "C" else 1].copy(), rank)

    offset, tile = offset_of(boxes[0]), field[boxes[0]]
    assert np.array_equal(team.plan(offset, tile.shape, wanted[0]).run(tile), field[wanted[0]])
    assert team.put_global(tile, offset, shape, root=1) is None
    with team.recv(1, tag=1) as theirs:
        assert np.array_equal(theirs[::-1, 1:], field[::-1, 1:])
    tiles = [(offset_of(box), team.put(field[box])) for box in random_boxes(rng, shape, 7)]
    with moorings.GlobalArray(shape, tiles) as own:
        team.bcast(own).drop()


with moorings.mpi.connect(address=sys.argv[1]) as team:
    for seed in range(30):
        play(team, random.Random(seed), "CF"[seed % 2])
    for rank in range(1, team.size):
        team.comm.Send(np.full(27, -1, "i"), rank)
    try:
        team.plan(None, None, None)
    except moorings.Refused as error:
        print("overlap" in str(error))
    print(team.plan(0, 1, slice(0, None, 2)).run(np.ones(1, "i")))
