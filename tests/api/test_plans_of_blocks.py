"""Periodic plans, and plans in which a rank has many blocks."""

import asyncio
import random

import numpy as np
import pytest

import moorings
import moorings.aio
from api import test_teams
from api.test_teams import SECONDS, on_each, random_cut
from support import await_empty
from support.tilings import random_boxes, random_field, random_view

teams = test_teams.teams


def random_wrapping_cut(rng, length):
    low = rng.randint(-2 * length, length)
    high, step = low + rng.randint(0, 2 * length), rng.choice([1, 1, 2, 3, length + 1])
    return slice(low, high, step) if rng.random() < 0.7 else slice(high, low, -step)


def taken(field, box, periodic):
    for axis, cut in enumerate(box):
        if axis in periodic:
            field = field.take(np.arange(cut.start, cut.stop, cut.step), axis, mode="wrap")
        else:
            field = field[(slice(None),) * axis + (cut,)]
    return field


def test_random_blocks_give_each_rank_what_numpy_would(teams):
    def scene(team, seed):
        rng, own = random.Random(seed), random.Random(f"{seed} {team.rank}")
        shape = rng.choice([(50,), (9, 14), (200, 300), (7, 40, 60), (3, 4, 5, 6)])
        periodic = [axis for axis in range(len(shape)) if rng.random() < 0.6]
        # Those of the seventh rank are land.
        boxes = [(rng.randrange(7), it) for it in random_boxes(rng, shape, rng.randint(1, 30))]
        has = [box for rank, box in boxes if rank == team.rank]
        cutters = [random_wrapping_cut if n in periodic else random_cut for n in range(len(shape))]
        wants = [
            tuple(cut(own, length) for cut, length in zip(cutters, shape, strict=True))
            for _ in range(own.randint(0, 4))
        ]
        plan = team.plan_blocks(
            has, wants, shape=shape, periodic=periodic, fill_value=7, timeout=SECONDS
        )
        for dtype in rng.sample(["u1", "f4", "f8", "c16"], 2):
            field, whole = random_field(rng, shape, dtype), np.full(shape, 7, dtype)
            for box in (box for rank, box in boxes if rank < 6):
                whole[box] = field[box]
            tiles = [random_view(own, field[box].shape, dtype)[0] for box in has]
            for tile, box in zip(tiles, has, strict=True):
                tile[...] = field[box]
            out = None
            if not has or own.random() < 0.5:
                out = [random_view(own, it, dtype)[0] for it in plan.shapes]
            found = plan.run(tiles, out=out, timeout=SECONDS)
            for array, box in zip(found, wants, strict=True):
                np.testing.assert_array_equal(array, taken(whole, box, periodic), strict=True)

    for seed in range(50):
        assert on_each(teams, lambda team, seed=seed: scene(team, seed)) == [None] * 6
    await_empty(teams[0].worker)


@pytest.mark.parametrize("rows", [4, 3000])
def test_a_halo_wraps_round_the_globe_in_place(teams, rows):
    field = np.arange(rows * 60.0).reshape(rows, 60)

    def scene(team):
        start, padded = team.rank * 10, np.zeros((rows, 14))
        padded[:, 2:-2] = field[:, start : start + 10]
        plan = team.plan((0, start), (rows, 10), np.s_[:, start - 2 : start + 12], periodic=(1,))
        plan.run(padded[:, 2:-2], out=padded, timeout=SECONDS)
        return np.array_equal(padded, np.pad(field, [(0, 0), (2, 2)], "wrap")[:, start:][:, :14])

    assert on_each(teams, scene) == [True] * 6


def test_a_tripolar_fold_is_one_plan(teams):
    ny, nx, side, halo = 24, 48, 8, 2
    field = np.arange(ny * nx, dtype="f4").reshape(ny, nx)
    folded = np.vstack([np.full((halo, nx), -1), field, field[: -halo - 1 : -1, ::-1]])
    expected = np.pad(folded, [(0, 0), (halo, halo)], "wrap")
    corners = [(j, i) for j in range(0, ny, side) for i in range(0, nx, side)]

    def scene(team):
        own = corners[team.rank :: 6][:1] + corners[6:][(team.rank + 2) % 6 :: 6]
        blocks = np.full((len(own), side + 2 * halo, side + 2 * halo), -1, "f4")
        has, wants, out = [], [], []
        for block, (j, i) in zip(blocks, own, strict=True):
            has.append(np.s_[j : j + side, i : i + side])
            block[halo:-halo, halo:-halo] = field[has[-1]]
            south, north = max(j - halo, 0), min(j + side + halo, ny)
            wants.append(np.s_[south:north, i - halo : i + side + halo])
            out.append(block[south - j + halo : north - j + halo])
            if north == ny:
                east = nx - 1 - (i - halo)
                wants.append(np.s_[ny - 1 : ny - 1 - halo : -1, east : east - side - 2 * halo : -1])
                out.append(block[-halo:])
        plan = team.plan_blocks(has, wants, shape=(ny, nx), periodic=(1,), timeout=SECONDS)
        plan.run(blocks[:, halo:-halo, halo:-halo], out=out, timeout=SECONDS)
        for block, (j, i) in zip(blocks, own, strict=True):
            np.testing.assert_array_equal(block, expected[j:, i:][: len(block), : len(block)])

    assert on_each(teams, scene) == [None] * 6


@pytest.mark.parametrize("side", [3, 40])
def test_many_halos_are_filled_in_place_around_blocks_of_land(teams, side):
    field = np.arange(144.0 * side**2).reshape(12 * side, -1)
    corners = [(j * side, i * side) for j in range(12) for i in range(12)]
    random.Random(0).shuffle(corners)
    for j, i in corners[6::7]:
        field[j : j + side, i : i + side] = -1
    expected = np.pad(field, 1, "wrap")

    def scene(team):
        own = corners[team.rank :: 7]
        has = [np.s_[j : j + side, i : i + side] for j, i in own]
        wants = [np.s_[j - 1 : j + side + 1, i - 1 : i + side + 1] for j, i in own]
        plan = team.plan_blocks(has, wants, shape=field.shape, periodic=(0, 1), fill_value=-1)
        blocks = np.zeros((len(own), side + 2, side + 2))
        blocks[:, 1:-1, 1:-1] = [field[box] for box in has]
        plan.run(blocks[:, 1:-1, 1:-1], out=blocks, timeout=SECONDS)
        return np.array_equal(blocks, [expected[j:, i:][: side + 2, : side + 2] for j, i in own])

    assert on_each(teams, scene) == [True] * 6


def test_blocks_that_change_places_in_one_array_are_all_read_first(a):
    array = np.arange(12)
    has = [np.s_[0:6], np.s_[6:12]]
    plan = moorings.Team(a, [a.id]).plan_blocks(has, [np.s_[6:12], np.s_[0:6]], shape=12)
    plan.run([array[:6], array[6:]], out=[array[:6], array[6:]])
    assert array.tolist() == np.roll(np.arange(12), 6).tolist()


@pytest.mark.parametrize(
    "has, wants, periodic, cause",
    [
        ([np.s_[:, :]], [np.s_[-1:3, :]], (1,), "passes the start of axis 0"),
        ([np.s_[:, :]], [np.s_[:, 1:-1]], (1,), "-1 is the point before the first"),
        ([np.s_[:, :]], [np.s_[:, 0 : 2**62]], (-1,), "goes round"),
        ([np.s_[:, :]], [np.s_[:, :]], (2,), "2 as a periodic axis"),
        ([np.s_[:, :]], [np.s_[:, :]], (False, True), "numbers of axes"),
        ([np.s_[:3], np.s_[2:]], [], (), "tiles of rank 0 overlap"),
        ([np.s_[:5]], [], (), "out of bounds"),
        ([np.s_[-1:]], [], (), "out of bounds"),
        ([np.s_[::2]], [], (), "no step"),
        (np.s_[:, :], [], (), "is one box"),
        ([np.s_[:, :5]], [np.s_[:, -1:1]], (1,), r"gap at \[0, 5\]"),
    ],
)
def test_wrong_boxes_are_refused_with_the_cause(a, has, wants, periodic, cause):
    with pytest.raises(moorings.Refused, match=cause):
        moorings.Team(a, [a.id]).plan_blocks(has, wants, shape=(4, 6), periodic=periodic)


def test_wrong_arrays_are_refused_with_the_cause(a):
    plan = moorings.Team(a, [a.id]).plan_blocks([np.s_[:2], np.s_[2:]], [np.s_[:]], shape=5)
    for tiles, out, cause in [
        ([np.ones(2)], None, "tile 1 has none"),
        ([np.ones(2), np.ones(2)], None, r"tile 1 has shape \[2\]"),
        ([np.ones(2), np.ones(3, "i8")], None, "convert them to one"),
        ([np.ones(2), np.ones(3)], [], "0 arrays, for 1 wanted"),
        (None, None, "must be a list"),
    ]:
        with pytest.raises(moorings.Refused, match=cause):
            plan.run(tiles, out=out)


def test_asyncio_has_the_same(cluster):
    async def rank(number):
        async with await moorings.aio.connect(cluster.nodes[number].address) as worker:
            team = await moorings.aio.Team.join(worker, "ring", number, 2, timeout=SECONDS)
            has = [np.s_[n : n + 1] for n in range(number, 4, 2)]
            blocks = await team.plan_blocks(has, [np.s_[-1:1]], shape=4, periodic=0)
            one = await team.plan(number, 1, np.s_[-1:3], periodic=0)
            [ends] = await blocks.run([[number], [number + 2]])
            return ends.tolist(), (await one.run([number])).tolist()

    async def both():
        return await asyncio.gather(rank(0), rank(1))

    assert asyncio.run(both()) == [([3, 0], [1, 0, 1, 0])] * 2
