"""The pair on Ray: two actors, whose hosts have an object store each."""

from on_ray import local_cluster, ray
from pair import Consumer, Work, main, produce


@ray.remote(num_cpus=0, enable_task_events=False)
class End:
    def prepare_to_consume(self, work: Work) -> None:
        self.consumer = Consumer(work)

    def consume(self, boxed: list) -> float:
        return self.consumer.read(ray.get(boxed[0]))

    def produce(self, work: Work, other) -> dict:
        ray.get(other.prepare_to_consume.remote(work))
        return produce(work, lambda array: ray.get(other.consume.remote([ray.put(array)])))


def run(work: Work) -> dict:
    with local_cluster(work.hosts, workers=2, store_bytes=work.store_bytes):
        hosts = 0, work.consumer_host
        producer, consumer = (End.options(resources={f"host{h}": 1}).remote() for h in hosts)
        return ray.get(producer.produce.remote(work, consumer))


if __name__ == "__main__":
    main(run)
