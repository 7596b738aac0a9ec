# From the repository root: docker build -f deploy/Dockerfile -t ledgersync .
FROM golang:1.26.8-bookworm AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X ledgersync/internal/platform/buildinfo.releaseVersion=${VERSION}" \
      -o /output/ledgersync ./cmd/ledgersync \
    && mkdir /output/empty

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /output/ledgersync /usr/local/bin/ledgersync
COPY --from=build --chown=65532:65532 /output/empty /data
COPY --from=build --chown=65532:65532 /output/empty /tmp
USER 65532:65532
VOLUME /data
# Coordinator, store, query.
EXPOSE 7700 7702 8000
ENTRYPOINT ["/usr/local/bin/ledgersync"]
CMD ["--help"]
