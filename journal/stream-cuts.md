# Streams that are cut at any byte

## Problem

Stellar's JavaScript SDK [skipped a payment](bugs/stream-skips-record-after-cut.md) whenever its store stopped inside an event. The two SDKs treat an unfinished event in opposite ways:

| | JavaScript 15.1.0, with `eventsource` 2.0.3 | Go 0.9.0 |
|---|---|---|
| Adopts an ID | When it has read that line | When it delivers the event |
| An unfinished event | Its complete lines stay in the parser for the next connection | Is decoded and delivered as it is |
| Resumes from | `Last-Event-ID`. After `byebye` or 15 s of silence, from the last delivered record | The last delivered ID |

## Options

The tests cut the stream of each route at every byte of its first event, and near each line end of the second. The offsets below are those of `/ledgers`.

| Format | JavaScript | Go |
|---|---|---|
| `id`, `data`, as Horizon | Loses the record, from offset 61 on | Right |
| `data`, `id`, which the finder proposed and which passes the script | Loses the record at offset 1,653, between the ID and the empty line | Fails at offset 1,638, since it delivers the record without its whole ID |
| No usable ID, and `byebye` in reply to each `Last-Event-ID` | Not built. It loses the first record after `cursor=now` | |
| Two IDs for that SDK, and Horizon's format for others | **Right** | **Right** |

No order of two lines can be right for `eventsource`, since the server cannot tell from one ID whether the parser holds undelivered data. So the SDK, which names itself in the URL, gets `id: +CURSOR` before the data and `id: TOKEN` after it.
After the first, the next connection sends the record again, and its event `open` absorbs the held data. After the second, it starts with an empty line, which delivers the held data. `+CURSOR` parses as a plain cursor on any release.

The test found a flaw in my first version. The empty line also delivered a held `byebye`, and the SDK then read two connections at once. That event now has an ID of the first kind.

A program that uses `eventsource` 2 without the SDK gets Horizon's format, and its loss, unless it adds `X-Client-Name=js-stellar-sdk` to the URL.

## `cursor=now` cannot be made safe for the SDKs

The event `open` now has the resolved cursor as its ID, which makes every reconnection of an `EventSource` safe. But the JavaScript SDK replaces its `EventSource` after 15 s without a record, and the Go SDK never sends `Last-Event-ID`.
A mock server tried each way to give them a position, and logged their next request:

| The server sends | JavaScript, after its timeout | Go, after the end of the reply |
|---|---|---|
| An ID without data | `cursor=now`, no header | `cursor=now` |
| An ID in the event `open` | The same | `cursor=now` |
| Comments, a cookie, or a redirect to the resolved cursor | The same | Not run. It rebuilds the URL for each connection |
| A message without data | The application gets a false record, and `cursor=now` follows | The stream ends with an error |
| A message with other data | Not run | The application gets a false record |

The second request equals that of a new client, so no server can tell them apart. Only a false record changes it. The server keeps the window small: such a stream stays open until its first record, gets no `byebye` before it,
and starts at the watermark of the request's start. The manual tells deposit monitors to take the first token from a page.
