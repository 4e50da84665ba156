"""Exact sums, fixed-point encoding and refusal of mismatched input, in both layouts."""

import math
import subprocess
import sys
from itertools import combinations
from pathlib import Path

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays
from numpy.typing import NDArray

from cerise.crypto import (
    CiphertextError,
    DecryptionError,
    Layout,
    QuantizedUpdate,
    RoundCipher,
    UpdateFormat,
    generate_local_key_shares,
)
from cerise.crypto.body import BodyCipher
from cerise.crypto.encoding import FixedPointGrid
from cerise.errors import InputError
from tests.crypto.harness import LAYOUTS, LocalRound, get_key_shares

both_layouts = pytest.mark.parametrize("layout", LAYOUTS)


@both_layouts
def test_every_quorum_of_ten_opens_the_same_exact_sum(layout: Layout) -> None:
    local_round = LocalRound(get_key_shares(), UpdateFormat(100, 1.0, layout=layout))
    local_round.decrypt_partially()
    expected = local_round.compute_expected_sum()

    for quorum in combinations(range(14), 10):
        assert np.array_equal(local_round.open_sum(quorum).values, expected)


@both_layouts
@settings(max_examples=40, deadline=None, derandomize=True)
@given(data=st.data())
def test_sum_is_exact_for_any_length_contributors_and_quorum(
    layout: Layout, data: st.DataObject
) -> None:
    holder_count, threshold = data.draw(st.sampled_from([(2, 2), (4, 3), (7, 3), (11, 10)]))
    boundaries = [64, 250, 2042, 2048, 8192, 16384]
    lengths = st.sampled_from([length + offset for length in boundaries for offset in (-1, 0, 1)])
    length = data.draw(lengths | st.integers(1, 20_000))
    subsets = st.sets(st.integers(0, holder_count - 1), min_size=threshold)
    local_round = LocalRound(
        get_key_shares(holder_count, threshold), UpdateFormat(length, 3.0, layout=layout)
    )
    local_round.contributions = {i: local_round.contributions[i] for i in data.draw(subsets)}
    local_round.verify_contributions()
    local_round.decrypt_partially(data.draw(subsets))

    assert np.array_equal(local_round.open_sum().values, local_round.compute_expected_sum())


@both_layouts
def test_fourteen_saturated_updates_do_not_overflow_and_are_counted(layout: Layout) -> None:
    update = np.zeros(1000)
    update[:3] = 0.5, -0.5, 0.01
    update_format = UpdateFormat(1000, 1.0, 0.2, layout)
    local_round = LocalRound(get_key_shares(), update_format, dict.fromkeys(range(14), update))
    local_round.decrypt_partially(range(10))
    opened = local_round.open_sum()

    assert opened.values[0] == -opened.values[1] > 2**21 - 14
    assert opened.values[:3] * opened.step == pytest.approx([2.8, -2.8, 0.14], abs=7 * opened.step)
    assert opened.saturated_count == 28


@settings(max_examples=200, deadline=None, derandomize=True)
@given(
    values=arrays(
        np.float64, st.integers(1, 300), elements=st.floats(allow_nan=False, allow_infinity=False)
    ),
    norm_bound=st.floats(1e-30, 1e30),
)
@example(values=np.array([3.33735137e289]), norm_bound=1e-30)
def test_any_finite_update_is_quantized_within_the_bounds(
    values: NDArray[np.float64], norm_bound: float
) -> None:
    grid = FixedPointGrid(UpdateFormat(len(values), norm_bound), 2**21 - 1, 14)
    update = grid.quantize_values(values)

    assert np.abs(update.values).max() <= grid.coordinate_limit
    assert sum(value**2 for value in update.values.tolist()) <= grid.norm_limit**2
    assert not (np.sign(update.values) * np.sign(values) < 0).any()
    if update.was_clipped:
        norm = math.hypot(*update.values.tolist()) * grid.step
        assert norm == pytest.approx(norm_bound, rel=1e-3)
    else:
        assert np.abs(update.values * grid.step - values).max() <= 0.5001 * grid.step


def test_norm_check_is_exact_where_the_square_overflows_int64() -> None:
    grid = FixedPointGrid(UpdateFormat(3_000_000, 1.0), 2**21 - 1, 14)
    values = np.full(3_000_000, 14 * grid.coordinate_limit, np.int32)
    assert (values.astype(np.int64) ** 2).sum() < 0

    assert not grid.is_within_norm(values, 14)


@pytest.mark.parametrize(
    ("values", "message"),
    [
        (np.array([0.0, np.nan, 1.0]), "1 NaN or infinite"),
        (np.array([np.inf, -np.inf, 1.0], np.float32), "2 NaN or infinite"),
        (np.zeros(4), r"shape \(4,\)"),
        (np.zeros((3, 1)), r"shape \(3, 1\)"),
        (np.zeros(3, np.int64), "dtype int64"),
    ],
)
def test_invalid_update_is_refused(values: NDArray[np.float64], message: str) -> None:
    cipher = RoundCipher(get_key_shares()[0].public_key, UpdateFormat(3, 1.0), 1, b"")
    with pytest.raises(InputError, match=message):
        cipher.quantize(values)


def test_update_outside_the_grid_is_not_encrypted() -> None:
    key_share = get_key_shares()[0]
    cipher = RoundCipher(key_share.public_key, UpdateFormat(3, 1.0), 1, b"")
    with pytest.raises(InputError, match="outside this round's grid"):
        next(cipher.encrypt(QuantizedUpdate(np.full(3, 2**20, np.int32), 0, False), key_share))


def test_range_too_narrow_for_the_norm_check_is_refused() -> None:
    with pytest.raises(InputError, match=r"coordinate_bound=0\.3"):
        UpdateFormat(100, 1.0, 0.3)


@both_layouts
@pytest.mark.parametrize("difference", ["epoch", "key", "round", "parent", "bound"])
def test_chunks_of_another_context_do_not_add(layout: Layout, difference: str) -> None:
    update_format = UpdateFormat(100, 1.0, layout=layout)
    local_round = LocalRound(get_key_shares(4, 3), update_format)
    key_share = {
        "epoch": get_key_shares(4, 3, epoch=2),
        "key": generate_local_key_shares(range(4), 3, "insecure-test"),
    }.get(difference, get_key_shares(4, 3))[3]
    other = RoundCipher(
        key_share.public_key,
        UpdateFormat(100, 2.0, layout=layout) if difference == "bound" else update_format,
        8 if difference == "round" else 7,
        b"other" if difference == "parent" else b"parent",
    )

    for index, chunk in enumerate(other.encrypt(other.quantize(np.zeros(100)), key_share)):
        chunks = [*(local_round.contributions[i][index] for i in range(3)), chunk]
        with pytest.raises(CiphertextError, match=r"epoch=2|round_number=8|another key, parent"):
            local_round.cipher.add_chunks(index, chunks)


@both_layouts
def test_duplicate_or_too_few_contributions_do_not_add(layout: Layout) -> None:
    local_round = LocalRound(get_key_shares(), UpdateFormat(100, 1.0, layout=layout))
    cipher = local_round.cipher
    for index in range(cipher.chunk_count):
        chunks = [local_round.contributions[holder][index] for holder in range(9)]
        with pytest.raises(CiphertextError, match="9 contributors"):
            cipher.add_chunks(index, chunks)
        with pytest.raises(CiphertextError, match="appears twice"):
            cipher.add_chunks(index, [*chunks, chunks[0]])
    with pytest.raises(CiphertextError, match="kind"):
        cipher.decrypt_partially(local_round.key_shares[0], 0, local_round.contributions[1][0])


@both_layouts
def test_too_few_or_malformed_partials_raise_and_spare_ones_recover(layout: Layout) -> None:
    local_round = LocalRound(get_key_shares(), UpdateFormat(100, 1.0, layout=layout))
    local_round.decrypt_partially()
    with pytest.raises(DecryptionError, match="9 well-formed"):
        local_round.open_sum(range(9))
    partials = local_round.partials
    partials.update({0: [b"error"], 1: [], 2: partials[5], 3: [partials[3][0][:-4] + b"\xff" * 4]})
    with pytest.raises(DecryptionError, match="9 well-formed"):
        local_round.open_sum(range(13))

    opened = local_round.open_sum()
    assert np.array_equal(opened.values, local_round.compute_expected_sum())
    assert opened.wrong_holders == (0, 1, 2, 3)


def test_another_process_computes_the_same_partial_decryption(tmp_path: Path) -> None:
    local_round = LocalRound(get_key_shares(), UpdateFormat(100, 1.0))
    local_round.decrypt_partially([6])
    (tmp_path / "share").write_bytes(local_round.key_shares[6].to_bytes())
    program = (
        "import sys, pathlib; from cerise.crypto import *;"
        "share = KeyShare.from_bytes(pathlib.Path(sys.argv[1]).read_bytes());"
        "cipher = RoundCipher(share.public_key, UpdateFormat(100, 1.0), 7, b'parent');"
        "sys.stdout.buffer.write(cipher.decrypt_partially(share, 0, sys.stdin.buffer.read()))"
    )
    output = subprocess.check_output(
        [sys.executable, "-c", program, tmp_path / "share"], input=local_round.sums[0]
    )

    assert output == local_round.partials[6][0]


def test_representations_hold_no_secret() -> None:
    local_round = LocalRound(get_key_shares(), UpdateFormat(100, 1.0))
    key_share = local_round.key_shares[0]
    text = repr((key_share, key_share.seed_share, local_round.updates[0]))

    assert "seeds=" not in text
    assert "tag_seed=" not in text
    assert "values=" not in text


def test_documented_example_runs() -> None:
    page = (Path(__file__).parents[2] / "docs" / "cryptography.md").read_text()
    namespace: dict[str, object] = {}
    exec(page.split("```python\n")[1].split("```")[0], namespace)

    assert "opened" in namespace


def test_contributor_refuses_a_body_with_a_flipped_bit(monkeypatch: pytest.MonkeyPatch) -> None:
    encrypt_chunk = BodyCipher.encrypt_chunk

    def encrypt_with_flipped_bit(*arguments):
        body = encrypt_chunk(*arguments)
        body[7] ^= 1 << 20
        return body

    monkeypatch.setattr(BodyCipher, "encrypt_chunk", encrypt_with_flipped_bit)

    with pytest.raises(CiphertextError, match="does not decrypt to the update"):
        LocalRound(get_key_shares(), UpdateFormat(100, 1.0))
