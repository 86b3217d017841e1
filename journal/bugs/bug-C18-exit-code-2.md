# C18: the unit described exit code 2 as an invalid setting only

**Found by** a model reader of the manual. A node also exits with 2 as the loser beside its clone, after a name conflict, and beside members of 0.3.0 or earlier.

**Decision.** The unit is right not to restart any of them. A restarted loser would compete with the process that stays, and could take its place when that one stops; the others would exit again.
Another code would make installed units do just that. The unit's comment and the manual now list the causes. No behaviour changed, so there is no test.
