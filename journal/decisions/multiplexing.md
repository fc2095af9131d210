# Multiplexing: nghttp2 or own frames

## Problem

A node keeps about 170 connections in each direction within an idle budget of 32 MiB. A heartbeat
must not wait behind a 1 MiB chunk, which takes 1.7 s on a 5 Mbit/s link. A chunk that the receiver
refuses or already has must cost no bytes.

## Options

A throwaway program joined two sessions in memory, without TLS or sockets and without copying the
payload, so it measured the framing alone. nghttp2 1.52 ran with `NGHTTP2_DATA_FLAG_NO_COPY`, large
windows and its default 16 KiB frames. Three alternating runs on one shared machine:

| | nghttp2 | Own frames |
|---|---|---|
| Memory per idle connection end | 25.3 KiB | 168 bytes |
| CPU per GiB, both ends | 15.8, 15.8, 18.3 ms | 1.2, 1.2, 1.8 ms |
| CPU per 100-byte call, both ends | 1.7, 1.9, 2.8 us | 0.2, 0.3, 0.3 us |

The guess was that nghttp2 would lose on CPU. It does not matter: TLS and TCP cost about 2,000 ms per
GiB, so either is under 1%. Memory decides. A whole connection end with own frames takes 17.1 KiB,
nearly all of it OpenSSL's, and nghttp2 would add 8.4 MiB to an idle node's 340 connections.

## Choice

Own frames: five types, an encoder and parser of 140 lines, and a fuzz target. The rest of the module (limits,
pooling, rate limits) would be needed with either.

One mechanism, credit for payload bytes, does two jobs. Withholding it is the admission of a
payload, and pacing it is the download limit. The alternative for that limit, reading the socket
slowly, was not built: it delays every heartbeat that is behind a payload in the TCP stream.

The price of admission is one round trip before each large request payload. Payloads of at most
16 KiB skip it, and a response's credit travels with its request.
