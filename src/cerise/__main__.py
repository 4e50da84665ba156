"""Entry point of `python -m cerise`."""

from cerise.cli.main import main

if __name__ == "__main__":
    main()
