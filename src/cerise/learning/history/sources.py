"""What a table says about its meter outside the header row. See journal/table-sources.md."""

import msgspec


class TableSource(msgspec.Struct, omit_defaults=True):
    """The titles and ignored columns of one table, or of all tables that a series came from."""

    # The sorted words of each table's titles, without its period.
    titles: list[list[str]] = []
    # The values by header in lower case. An empty list marks a column that names no meter.
    columns: dict[str, list[str]] = {}

    def describe_conflict(self, table: "TableSource") -> str:
        """Return what in `table` contradicts the earlier tables, or "" if nothing does."""
        for header, values in table.columns.items():
            known_values = self.columns.get(header)
            if known_values and (new_values := {*values} - {*known_values}):
                return f"column {header!r} has {min(new_values)!r} instead of {known_values[-1]!r}"
        for words in map(set, table.titles):
            # A title that only adds or omits words contradicts nothing.
            if self.titles and not any(words <= {*x} or words >= {*x} for x in self.titles):
                known_words = {*self.titles[-1]}
                new, old = (sorted(x)[:5] for x in (words - known_words, known_words - words))
                return f"the title has {' '.join(new)!r} instead of {' '.join(old)!r}"
        return ""

    def merge_table(self, table: "TableSource") -> "TableSource":
        """Return the source of a series that `table` was added to."""
        titles = self.titles
        for words in table.titles:
            if not any({*words} <= {*known} for known in titles):
                titles = [*(known for known in titles if not {*known} <= {*words}), words]
        columns = dict(self.columns)
        for header, values in table.columns.items():
            is_key = values and columns.get(header) != []
            columns[header] = [*dict.fromkeys(columns.get(header, []) + values)] if is_key else []
        return TableSource(titles, columns)
