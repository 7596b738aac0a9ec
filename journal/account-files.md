# Account files

## Problem

`balances --accounts` guessed the delimiter, comments, titles and shifted columns, in 355 lines with six regular expressions. Each guess had been
added for one misread file, and the next misread file fell between two of them. `--column` could still read the neighboring column with exit code 0,
and an abbreviated account in line 1, such as `GABC…WXYZ`, was skipped as a header.

## Options

| Option | Verdict |
|---|---|
| Another heuristic for each case | No. A row with a trailing comment and a shifted row have the same form |
| RFC 4180 only, with a required header, `--delimiter` and `--column` | No. It refuses what spreadsheets save: semicolons, a title, empty rows |
| `encoding/csv` and one rule: every row has the header's field count, and an account in the column | Chosen |

The delimiter is the one with which the most lines have a valid account as a whole field. An account has a checksum, so a wrong delimiter yields an
error and no other account. Counting fields instead of lines was rejected: an unquoted note with three accounts would outvote the real delimiter.

A file without a header stays valid if only one column has accounts, since no shift can then select another account. With two such columns, a file in which
every row has the same unquoted comma looks correct, so the header is required.

Comments and rows with extra fields, which earlier releases accepted, are refused with their line.

## A shift with the right field count

A row with one field too many and another missing is valid CSV. This entry first said that no reader can detect that, and its script was deleted. That was wrong: the other rows show it.
A shift selects another account only if several columns have accounts, and it then leaves the first or the last of those without one.

| Option | Verdict |
|---|---|
| Refuse a field that starts with a space, as in `Acme, Inc.` | No. It is another guess, and misses `1,000` |
| Every other column of accounts has an account or is empty | No. `Acme, Inc.,,G...` moves an empty note into that column |
| All rows have their accounts in the same columns | Chosen |

It costs the files whose second column of accounts is optional; the message says to delete that column. A file in which every row has the same shift still passes,
since it equals a valid file whose one column has text.

## Check

161 variants of four sample files, as people and spreadsheets save them (measured): 120 gave the same balances, 41 were refused, and none gave another result. The refused ones
are empty, have a total, a second header row or a Markdown fence, or have text in or instead of the account.

After the rule on shifts, 146 variants of a list and three tables, one of contracts and one with two columns of accounts (measured): 136 gave the same balances, and none another result.
The 10 refused ones have no account or have a Markdown fence.
