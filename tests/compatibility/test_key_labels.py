"""A stored key stays valid only while its context derives the same labels."""

from cerise.crypto.keys import KeyContext


def test_context_without_a_committee_has_the_label_of_release_0_4_0():
    context = KeyContext("insecure-test", 1, tuple(range(10)), 10, bytes(32))

    assert context.derive_label("a").hex() == (
        "308e7e906d7127abfd4cb8924042552a93d423386bf1c759ad9428997c854875"
    )
