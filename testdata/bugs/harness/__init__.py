"""The harness of the bug scripts. `from harness import *` also imports the standard modules that its files import."""
from .script import *
from .processes import *
from .client import *
from .archive import *
from .servers import *
from .node import *
from .cluster import *
from .presets import *
from .faults import *
