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

## What remains

A row with one field too many and another missing is valid CSV. No reader can detect that.

## Check

161 variants of four sample files, as people and spreadsheets save them (measured): 120 gave the same balances, 41 were refused, and none gave another result. The refused ones
are empty, have a total, a second header row or a Markdown fence, or have text in or instead of the account.
