# One image runs control members, nodes, gateways and the commands. See docs/containers.md.
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -o /out/cascade ./cmd/cascade && mkdir -p /out/lib/cascade /out/root/tmp

FROM scratch
COPY --from=build /out/cascade /usr/local/bin/cascade
# For backups to S3.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /out/lib /var/lib
COPY --from=build --chown=65532:65532 /out/root /
USER 65532:65532
WORKDIR /var/lib/cascade
ENTRYPOINT ["/usr/local/bin/cascade"]
