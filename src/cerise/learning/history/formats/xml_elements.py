"""Streams the children of an XML document's root. Entities and external references are refused."""

from collections.abc import Iterator
from xml.etree.ElementTree import Element, ParseError

from defusedxml import DefusedXmlException
from defusedxml.ElementTree import iterparse

from cerise.errors import InputError
from cerise.learning.history.formats.source import Source
from cerise.learning.history.options import MAX_XML_BYTES, MAX_XML_DEPTH

# One child is held in memory at a time. A year of 5-minute readings has 600,000 elements.
MAX_ELEMENTS_PER_CHILD = 5_000_000


def read_elements(source: Source) -> Iterator[Element]:
    """Yield the empty root, then each complete child of it. Tags have no namespace."""
    ancestors: list[Element] = []
    element_count = 0
    try:
        with source.open_stream(MAX_XML_BYTES) as stream:
            for event, element in iterparse(stream, ("start", "end")):
                if event == "start":
                    element.tag = element.tag.rpartition("}")[2]
                    ancestors.append(element)
                    element_count += 1
                    if len(ancestors) > MAX_XML_DEPTH or element_count > MAX_ELEMENTS_PER_CHILD:
                        raise InputError(
                            f"an XML element is nested more than {MAX_XML_DEPTH} deep or has more "
                            f"than {MAX_ELEMENTS_PER_CHILD} descendants"
                        )
                    if len(ancestors) == 1:
                        yield Element(element.tag)
                    continue
                ancestors.pop()
                if len(ancestors) == 1:
                    yield element
                    ancestors[0].remove(element)
                    element_count = 0
    except DefusedXmlException:
        raise InputError("XML entity declarations are not accepted; remove the DOCTYPE") from None
    except (ParseError, LookupError) as error:
        raise InputError(f"the XML is not well-formed: {error}") from None


def get_text(element: Element, path: str, default: str | None = None) -> str:
    """Return the trimmed text at `path`. Raises InputError if it is absent without a `default`."""
    text = " ".join((element.findtext(path) or "").split()) or default
    if text is None:
        raise InputError(f"a {element.tag} element has no {path}")
    return text


def get_number(element: Element, path: str, default: str | None = None) -> float:
    """Return the number at `path`."""
    text = get_text(element, path, default)
    try:
        return float(text)
    except ValueError:
        raise InputError(f"the {path} of a {element.tag} element is not a number") from None


def get_integer(element: Element, path: str, default: str | None = None) -> int:
    """Return the integer at `path`."""
    number = get_number(element, path, default)
    if not number.is_integer() or abs(number) > 2**53:
        raise InputError(f"the {path} of a {element.tag} element is not a valid integer")
    return int(number)
