"""The type of the times in results."""

from datetime import datetime
from typing import Annotated

import msgspec

# Only a time that must have a zone gets the format `date-time` in a JSON schema.
AwareTime = Annotated[datetime, msgspec.Meta(tz=True)]
