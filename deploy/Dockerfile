# From the repository's root: docker build --file deploy/Dockerfile --tag cerise .
FROM python:3.13-slim
COPY pyproject.toml README.md requirements.txt /source/
COPY src /source/src
# A machine with another processor compiles its own kernels, into NUMBA_CACHE_DIR.
RUN pip install --no-cache-dir --no-deps --requirement /source/requirements.txt /source \
    && python -m cerise.reservations.precompile \
    && python -m cerise.reservations.store.precompile \
    && python -m cerise.raft.precompile \
    && python -m cerise.transport.engine.precompile \
    && python -m cerise.gateway.precompile \
    && python -m cerise.crypto.precompile \
    && install --directory --owner 10001 --group 10001 --mode 700 /var/lib/cerise /var/cache/cerise
ENV NUMBA_CACHE_DIR=/var/cache/cerise
USER 10001:10001
WORKDIR /var/lib/cerise
VOLUME /var/lib/cerise /var/cache/cerise
ENTRYPOINT ["cerise"]
