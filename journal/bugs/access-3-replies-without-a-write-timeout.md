# Clients without the token blocked the query port

## Found by

A model acting as an independent tester.

## Symptom

Connections that pipelined requests for `/` and read nothing were never closed, and the port accepted no others.

## Cause

Each route had to set its own write deadline, and the status page did not.

## Fix

The connection itself enforces the 30 s for each 128 KiB, and the routes' deadlines are deleted. A deadline at the start of the handler would have missed the admin port and the replies
of net/http itself, such as that to `OPTIONS *`. HTTP/2 is no longer offered, since a stream can stall while its connection flows, and streams escape the limit on connections.

## Test

`TestClientThatReadsNoReplyIsDisconnected`, `TestTLSDoesNotNegotiateHTTP2`.

## Cost

TLS clients use HTTP/1.1. A timer for each write; not measured.
