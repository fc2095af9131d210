"""Plans the clients: their uploads, their Zipf-distributed reads, and the final reads."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import cycle
from random import Random

from testbed.errors import ScenarioError
from testbed.plan import ClientPlan, Read, Upload
from testbed.planning_context import PlanningContext
from testbed.scenario import ClientClass, ReaderClass


def plan_clients(context: PlanningContext) -> tuple[ClientPlan, ...]:
    host_indexes = _generate_hosts(context)
    uploaders = [
        _plan_uploader(context, client_class, index, next(host_indexes))
        for client_class in context.scenario.clients
        for index in range(client_class.count)
    ]
    readers = [
        reader
        for reader_class in context.scenario.readers
        for reader in _plan_readers(context, reader_class, uploaders)
    ]
    class_names = [item.name for item in context.scenario.clients]
    class_names += [item.name for item in context.scenario.readers] + ["node", "verifier"]
    if len(set(class_names)) != len(class_names):
        raise ScenarioError(f"client and reader class names must be distinct: {class_names}")
    return (*uploaders, *readers)


def plan_verifiers(
    context: PlanningContext, clients: Sequence[ClientPlan]
) -> tuple[ClientPlan, ...]:
    """Plans clients that read the uploads once at the end."""
    settings = context.scenario.final_reads
    random = context.create_random("verifiers")
    verifiers: list[ClientPlan] = []
    for host, reads in _assign_final_reads(context, clients).items():
        verifiers += [
            ClientPlan(
                name=f"verifier-{host}-{index}",
                class_name="verifier",
                host=host,
                address=context.allocator.allocate_address(host),
                link=context.draw_link(settings.link, random),
                reads=tuple(reads[index :: settings.concurrency]),
            )
            for index in range(min(settings.concurrency, len(reads)))
        ]
    return tuple(verifiers)


def _generate_hosts(context: PlanningContext) -> Iterator[int]:
    """Yields each uploader's host. Dedicated hosts come first, while one is left to share."""
    indexes = context.hosts.client_indexes
    flags = [c.dedicated_host for c in context.scenario.clients for _ in range(c.count)]
    dedicated_count = min(sum(flags), len(indexes) - (not all(flags)))
    shared_hosts = cycle(indexes[dedicated_count:])
    dedicated_hosts = cycle(indexes[:dedicated_count] or indexes)
    return (next(dedicated_hosts if is_dedicated else shared_hosts) for is_dedicated in flags)


def _assign_final_reads(
    context: PlanningContext, clients: Sequence[ClientPlan]
) -> dict[int, list[Read]]:
    """An upload's first range is read on its own host, and each further one on the next host."""
    settings, hosts = context.scenario.final_reads, context.hosts.client_indexes
    reads: dict[int, list[Read]] = {host: [] for host in hosts}
    for first_index, host in enumerate(hosts):
        for upload in _list_uploads(clients, host)[: settings.max_upload_count]:
            for index, read in enumerate(_split_read(upload, settings.max_range_size), first_index):
                reads[hosts[index % len(hosts)]].append(read)
    return reads


def _split_read(upload: Upload, max_range_size: int | None) -> list[Read]:
    if max_range_size is None or upload.size <= max_range_size:
        return [Read(0, upload.name)]
    offsets = range(0, upload.size, max_range_size)
    return [Read(0, upload.name, o, min(max_range_size, upload.size - o)) for o in offsets]


def _list_uploads(clients: Sequence[ClientPlan], host: int) -> list[Upload]:
    return [upload for client in clients if client.host == host for upload in client.uploads]


def _plan_uploader(
    context: PlanningContext, client_class: ClientClass, client_index: int, host: int
) -> ClientPlan:
    name = f"{client_class.name}-{client_index}"
    random = context.create_random(name)
    upload_names = [f"{name}.{index}" for index in range(client_class.upload_count)]
    schedule = [Read(at_s, "") for at_s in client_class.fetch_at_s]
    schedule += [Read(at_s, "", length=client_class.size) for at_s in client_class.cat_at_s]
    schedule += [Read(at_s, "", verify=True) for at_s in client_class.verify_at_s]
    return ClientPlan(
        name=name,
        class_name=client_class.name,
        host=host,
        address=context.allocator.allocate_address(host),
        link=context.draw_link(client_class.link, random),
        start_s=client_class.start_s.draw_value(random) + client_index * client_class.start_step_s,
        balance=client_class.balance,
        attempt_count=client_class.attempt_count,
        secret=context.create_random(f"secret/{name}").randbytes(32).hex(),
        uploads=tuple(
            Upload(
                name=upload_name,
                size=client_class.size,
                file_count=client_class.file_count,
                stream=client_class.stream,
                content_key=random.randbytes(16).hex(),
            )
            for upload_name in upload_names
        ),
        repeat_at_s=client_class.repeat_at_s,
        max_price=client_class.max_price,
        concurrent_source_mbit=client_class.concurrent_source_mbit,
        bwlimit_mbit=client_class.bwlimit_mbit,
        cold=client_class.cold,
        probes_round_trips=client_class.probe_round_trips,
        verifies_source=client_class.verify_source,
        uses_queue=client_class.queue,
        reads=tuple(
            replace(read, upload=upload_name)
            for read in sorted(schedule, key=lambda read: read.at_s)
            for upload_name in upload_names
        ),
    )


def _plan_readers(
    context: PlanningContext, reader_class: ReaderClass, uploaders: Sequence[ClientPlan]
) -> list[ClientPlan]:
    sources = [client for client in uploaders if client.class_name == reader_class.source]
    if not sources or any(u.file_count > 1 for client in sources for u in client.uploads):
        raise ScenarioError(
            f"readers {reader_class.name!r}: source {reader_class.source!r} must be a client "
            "class that uploads single files"
        )
    readers = []
    # On its source's host, a reader has each link as soon as the upload is saved.
    for index, source in zip(range(reader_class.count), cycle(sources)):
        name = f"{reader_class.name}-{index}"
        random = context.create_random(name)
        readers.append(
            ClientPlan(
                name=name,
                class_name=reader_class.name,
                host=source.host,
                address=context.allocator.allocate_address(source.host),
                link=context.draw_link(reader_class.link, random),
                cold=reader_class.cold,
                padded_record_count=reader_class.padded_record_count,
                reads=_draw_reads(reader_class, _list_uploads(sources, source.host), random),
            )
        )
    return readers


def _draw_reads(
    reader_class: ReaderClass, uploads: Sequence[Upload], random: Random
) -> tuple[Read, ...]:
    if reader_class.mean_interval_s is None:
        at_s = round(random.uniform(reader_class.start_s, reader_class.end_s), 3)
        return (Read(at_s, uploads[0].name, length=uploads[0].size),)
    weights = [(rank + 1) ** -reader_class.zipf_exponent for rank in range(len(uploads))]
    reads = []
    at_s = reader_class.start_s
    while (
        at_s := at_s + random.expovariate(1 / reader_class.mean_interval_s)
    ) < reader_class.end_s:
        upload = random.choices(uploads, weights)[0]
        if random.random() < reader_class.range_fraction:
            length = min(reader_class.range_size, upload.size)
            offset = random.randint(0, upload.size - length)
            reads.append(Read(round(at_s, 3), upload.name, offset, length))
        else:
            reads.append(Read(round(at_s, 3), upload.name))
    return tuple(reads)
