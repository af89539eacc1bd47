# The final check of the new features

A long query held up its connection, and `cascade scan` could end early. [journal/bugs](bugs) has both.
