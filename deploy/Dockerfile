# From the repository's root:
#   docker build --file deploy/Dockerfile --tag selkie .
#   docker run --detach --restart always --network host --user "$(id -u)" --volume "$PWD/relay:/var/lib/selkie" selkie
#
# The volume holds relay.toml and the files that it names. Use host networking: a userland port proxy would hide the
# source addresses among which the relay shares its capacity.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY .cargo .cargo
COPY crates crates
COPY examples examples
COPY fuzz fuzz
RUN cargo build --release --locked --package selkie-cli

FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /source/target/release/selkie /usr/local/bin/selkie
VOLUME /var/lib/selkie
ENTRYPOINT ["/usr/local/bin/selkie"]
CMD ["relay", "--config", "/var/lib/selkie/relay.toml"]
