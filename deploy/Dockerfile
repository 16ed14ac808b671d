# From the repository's root:  docker build -f deploy/Dockerfile -t runnel .
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY clients/python/src/runnel/turns/browser.js clients/python/src/runnel/turns/
RUN cargo build --release --locked --package runnel

FROM debian:bookworm-slim
# For HTTPS to a bucket.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/target/release/runnel /usr/local/bin/runnel
COPY deploy/start-pod /usr/local/bin/start-pod
RUN install -d -o 7400 -g 7400 -m 0700 /var/lib/runnel
USER 7400:7400
ENV RUNNEL_DATA=/var/lib/runnel \
    RUNNEL_LISTEN=0.0.0.0:7400 \
    RUNNEL_SERVERS=127.0.0.1:7400
VOLUME /var/lib/runnel
EXPOSE 7400 7480
ENTRYPOINT ["runnel"]
CMD ["serve"]
